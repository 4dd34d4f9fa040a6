package io.tallyhouse.store.bucket;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Sets;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Longs;
import io.tallyhouse.runtime.Settings;
import io.tallyhouse.store.StoreSettings;
import io.tallyhouse.store.agreement.Coordinator;
import io.tallyhouse.store.agreement.Holders;
import io.tallyhouse.store.disk.StoreDisk;
import io.tallyhouse.store.format.BucketTitle;
import io.tallyhouse.store.format.DiskState;
import io.tallyhouse.store.format.Report;
import io.tallyhouse.store.repair.PartnerPoller;
import java.time.Duration;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells the cluster whose files are in the bucket from copies of its directories, which have the same id. Each holder
 * keeps a mark there, with its directory's identity and a count that it raises on its disk first. A copy of the files
 * has another identity, and a copy of the blocks has fallen behind in the count.
 */
public final class BucketOwnership {
    private static final Logger LOG = LoggerFactory.getLogger(BucketOwnership.class);

    /** A snapshot of a running node's volume is out of date after this long. */
    private static final Duration RENEWAL = Duration.ofSeconds(10);

    private static final String MARKS = "owners/";
    /** In a mark that a takeover has overwritten, this is followed by the node that took over, and its run. */
    private static final String DEPOSED_BY = "deposed-by-";

    private record Mark(String directory, long count) {
        static Mark parse(String text) {
            int space = text.lastIndexOf(' ');
            return new Mark(
                    text.substring(0, Math.max(space, 0)),
                    Objects.requireNonNullElse(Longs.tryParse(text.substring(space + 1)), 0L));
        }

        String text() {
            return directory + " " + count;
        }
    }

    private final BucketDuties duties;
    private final String self;
    private final String directory;
    private final String givenCode;
    private final Set<String> loggedPlaces = new HashSet<>();
    private volatile BucketTitle title = BucketTitle.UNPROVEN;
    private Optional<Mark> mark = Optional.empty();
    private long readDueNanos = System.nanoTime();
    private final long startedNanos = System.nanoTime();
    private boolean displaced;
    private boolean placeIsTaken;
    private String loggedCode = "";

    public BucketOwnership(BucketDuties duties, Settings settings) {
        this.duties = duties;
        this.self = duties.coordinator().peers().self();
        this.directory = duties.disk().identity();
        this.givenCode = settings.get(StoreSettings.BUCKET_TAKE_OVER);
    }

    public BucketTitle title() {
        return title;
    }

    public boolean isOwner() {
        return title == BucketTitle.OWNER;
    }

    /** Reads the mark when that is due, and becomes an owner as soon as it may. */
    public synchronized void keepUp() {
        boolean due = System.nanoTime() - readDueNanos >= 0;
        if (due) {
            readMark();
        }
        if (isOwner() ? due : mayBecomeOwner()) {
            raiseMark();
        }
    }

    /** Before a round of moves or a sweep, so that no earlier copy of this disk passes for one that knows of them. */
    synchronized void renew() {
        if (isOwner()) {
            readDueNanos = System.nanoTime();
            keepUp();
        }
    }

    private void readMark() {
        mark = duties.bucket().readMark(markName()).map(Mark::parse);
        BucketTitle found = judge(duties.disk().index().state());
        boolean byOwnCluster = mark.filter(this::isByOwnCluster).isPresent();
        displaced &= !byOwnCluster;
        if (!isOwner()) {
            title = found;
        } else if (found == BucketTitle.UNPROVEN && !byOwnCluster) {
            // Its partners may not have noticed yet, so it must not take their word again.
            displaced = true;
            title = found;
            LOG.error("Another cluster has taken over {}, so this node no longer changes it", place());
        }
        readDueNanos = System.nanoTime() + RENEWAL.toNanos();
    }

    /** Several nodes may be given their codes at once, and overwrite each other's marks. */
    private boolean isByOwnCluster(Mark found) {
        Coordinator coordinator = duties.coordinator();
        Set<String> deposers = Sets.filter(
                coordinator.placement().nodes(), node -> found.directory().equals(DEPOSED_BY + node));
        return coordinator
                .peers()
                .askAll(deposers, PartnerPoller.question())
                .awaitUntil(
                        answers -> answers.values().stream()
                                .anyMatch(answer -> answer.getReport().getRun() == found.count()),
                        coordinator.timeout().toNanos());
    }

    /** Release 0.4.0 recorded no identity, so any of its directories may be a copy. Its original heeds no marks. */
    public static BucketTitle titleWithoutMark(StoreDisk disk) {
        return disk.index().state().getOwningDirectory().equals(disk.identity())
                ? BucketTitle.NO_TITLE
                : BucketTitle.UNPROVEN;
    }

    private BucketTitle judge(DiskState state) {
        if (mark.isEmpty()) {
            return titleWithoutMark(duties.disk());
        }
        if (mark.get().directory().equals(directory) && mark.get().count() <= state.getBucketMarks()) {
            return BucketTitle.MARKED;
        }
        return state.getBucketMarks() > 0 ? BucketTitle.UNPROVEN : titleWithoutMark(duties.disk());
    }

    private boolean mayBecomeOwner() {
        Map<String, Report> reports = duties.poller().reports();
        Collection<Holders> groups = duties.coordinator().placement().holderSetsOf(self);
        if (displaced
                || duties.disk().index().state().getRecovering()
                || groups.isEmpty()
                || !groups.stream()
                        .allMatch(
                                holders -> holders.isQuorum(node -> node.equals(self) || reports.containsKey(node)))) {
            return false;
        }
        return isBackedBy(reports) || takeOverIfTold();
    }

    /** The mark of a node that has been down since the copies were made fits its copy too, so one is not enough. */
    private boolean isBackedBy(Map<String, Report> reports) {
        List<BucketTitle> partners = reports.entrySet().stream()
                .map(partner -> titleHere(partner.getKey(), partner.getValue()))
                .toList();
        int unproven = Collections.frequency(partners, BucketTitle.UNPROVEN);
        return partners.contains(BucketTitle.OWNER)
                || (title == BucketTitle.MARKED && Collections.frequency(partners, BucketTitle.MARKED) >= unproven)
                || (title == BucketTitle.NO_TITLE
                        && mark.isEmpty()
                        && unproven == 0
                        // A silent partner may have the only disk that shows this cluster to be a copy.
                        && reports.keySet().containsAll(duties.coordinator().partners())
                        && !placeIsTaken
                        && becomeFirstOwner());
    }

    /** What a partner has shown of another place says nothing of whose this one is. */
    private BucketTitle titleHere(String partner, Report report) {
        String its = report.getBucketPlace();
        String own = duties.bucket().address().toString();
        if (!its.isEmpty() && !its.equals(own)) {
            if (loggedPlaces.add(its)) {
                LOG.warn(
                        "Node {} uses {}, but this node {}: correct {}", partner, its, own, StoreSettings.BUCKET.key());
            }
            return BucketTitle.UNPROVEN;
        }
        BucketTitle claimed = report.getBucketTitle();
        if ((claimed == BucketTitle.OWNER || claimed == BucketTitle.MARKED) && !hasMarkHere(partner, report)) {
            if (loggedPlaces.add(partner)) {
                LOG.warn(
                        "The mark of node {} is not in {} as this node finds it. If that lasts, compare their {}",
                        partner,
                        own,
                        StoreSettings.BUCKET_ENDPOINT.key());
            }
            return BucketTitle.UNPROVEN;
        }
        return claimed;
    }

    /** One name may lead to two servers, and two to one. Release 0.6.0 does not say which mark is its own. */
    private boolean hasMarkHere(String partner, Report report) {
        return duties.bucket()
                .readMark(MARKS + partner)
                .map(Mark::parse)
                .filter(found ->
                        report.getDirectory().isEmpty() || found.directory().equals(report.getDirectory()))
                .isPresent();
    }

    /** Release 0.4.0 left files but no marks. */
    private boolean becomeFirstOwner() {
        placeIsTaken = !duties.bucket().marksUnder(MARKS).isEmpty()
                || (new BucketCheck(duties.bucket(), false).isInUse() && !wasEmptied());

        return !placeIsTaken;
    }

    private boolean wasEmptied() {
        return duties.disk().index().state().getBucketMarks() > 0
                && !duties.bucket().hasCopies();
    }

    /** Other directories may know of files that these do not. */
    private void doubtUnknownCopies() {
        duties.disk().writer().commit(batch -> batch.state().setUnsureThrough(batch.advanceFeed()));
    }

    /** The code follows from the mark, so it works once, and not at all while another cluster keeps raising that. */
    private boolean takeOverIfTold() {
        String code = Hashing.farmHashFingerprint64()
                .hashString(place() + directory + mark.map(Mark::text).orElse(""), UTF_8)
                .toString();
        if (code.equals(givenCode)) {
            doubtUnknownCopies();
            Mark deposed = new Mark(DEPOSED_BY + self, duties.poller().run());
            // The former owner may have nodes that this cluster has not.
            duties.bucket().marksUnder(MARKS).stream()
                    .filter(name -> !name.equals(markName()))
                    .forEach(name -> duties.bucket().writeMark(name, deposed.text()));
            LOG.warn("This cluster takes over {}, on an operator's word", place());
            return true;
        }
        boolean onlyAwaitsPartners =
                title == BucketTitle.MARKED || (title == BucketTitle.NO_TITLE && mark.isEmpty() && !placeIsTaken);
        // A new cluster's node may see a partner's first mark before that partner's report.
        boolean isSettled = !placeIsTaken || System.nanoTime() - startedNanos > RENEWAL.toNanos();
        if (!onlyAwaitsPartners && isSettled && !code.equals(loggedCode)) {
            loggedCode = code;
            LOG.warn(
                    "This node cannot prove that its directory last used {}. Unless its partners can, the cluster"
                            + " moves and deletes nothing there. If no other cluster needs those files, restart"
                            + " node {} with {}={}",
                    place(),
                    self,
                    StoreSettings.BUCKET_TAKE_OVER.key(),
                    code);
        }
        return false;
    }

    private void raiseMark() {
        long count = Math.max(
                mark.map(Mark::count).orElse(0L) + 1,
                duties.disk().index().state().getBucketMarks());
        duties.disk()
                .writer()
                .commit(batch -> batch.state().setBucketMarks(count).setOwningDirectory(directory));
        duties.bucket().writeMark(markName(), new Mark(directory, count).text());
        title = BucketTitle.OWNER;
    }

    private String markName() {
        return MARKS + self;
    }

    private String place() {
        return duties.bucket().urlOf("");
    }
}
