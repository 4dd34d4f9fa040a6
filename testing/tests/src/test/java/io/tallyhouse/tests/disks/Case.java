package io.tallyhouse.tests.disks;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;

/** @param fates of the three nodes, in order */
record Case(List<Fate> fates, Third third, Struck struck) {
    /** How the third node stood while the last writes were acknowledged. */
    enum Third {
        CURRENT,
        /** For so short a time that the others may still count on it. */
        LAGGING,
        LONG_GONE,
        /** Current, but long gone when the old copies were taken, so that those do not count on it. */
        BACK;

        boolean missedWrites() {
            return this == LAGGING || this == LONG_GONE;
        }
    }

    /** A stopped catalog hides the store, so the store is also struck alone. */
    enum Struck {
        DISK(""),
        STORE("store");

        final String directory;

        Struck(String directory) {
            this.directory = directory;
        }
    }

    static List<Case> all(Third third) {
        List<Case> cases = new ArrayList<>();
        for (Struck struck : Struck.values()) {
            for (Fate first : Fate.values()) {
                for (Fate second : Fate.values()) {
                    if (first.compareTo(second) <= 0) {
                        cases.add(new Case(List.of(first, second, Fate.INTACT), third, struck));
                    }
                }
            }
            cases.add(new Case(Collections.nCopies(3, Fate.REBOOTED), third, struck));
            cases.add(new Case(List.of(Fate.OLD_AND_REBOOTED, Fate.OLD_AND_REBOOTED, Fate.DEAD), third, struck));
        }
        cases.removeIf(Case::leavesNoEvidence);
        cases.removeIf(each -> each.struck == Struck.STORE && each.touchesNoDisk());
        cases.removeIf(each -> third == Third.BACK && !each.fates.contains(Fate.OLD_AND_REBOOTED));
        return cases;
    }

    /** A node that dies before the third has caught up may take the cluster with it. */
    boolean mustServe() {
        boolean onlyOneStruck = Collections.frequency(fates, Fate.INTACT) >= 2;
        return fates.stream().allMatch(Fate::keptItsData)
                || (onlyOneStruck && !(third.missedWrites() && fates.contains(Fate.DEAD)));
    }

    /** No disk that is left has the last writes, so the first cure is to put the newest disks back. */
    boolean needsTheNewestDisks() {
        return third.missedWrites()
                && fates.subList(0, 2).stream().noneMatch(fate -> fate.keptItsData() || fate == Fate.DEAD);
    }

    boolean sparesTheCatalog() {
        return struck == Struck.STORE && !fates.contains(Fate.DEAD);
    }

    @Override
    public String toString() {
        return "%s %s, third %s".formatted(struck, fates, third).toLowerCase(Locale.ROOT);
    }

    /** The fault model's one exception. */
    private boolean leavesNoEvidence() {
        return third.missedWrites() && Collections.frequency(fates, Fate.OLD_AND_REBOOTED) == 2;
    }

    private boolean touchesNoDisk() {
        return fates.stream().allMatch(fate -> fate == Fate.DEAD || fate == Fate.INTACT);
    }
}
