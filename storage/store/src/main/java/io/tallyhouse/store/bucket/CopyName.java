package io.tallyhouse.store.bucket;

import io.tallyhouse.store.agreement.Placement;
import io.tallyhouse.store.disk.Index;
import java.util.HexFormat;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** What a copy is called under the cluster's id. It has nothing of a tenant's key, which a bucket might not accept. */
record CopyName(int group, long ballot, long writeId) {
    private static final Pattern FORM = Pattern.compile("(0|[1-9][0-9]{0,8})/([0-9a-f]{16})-([0-9a-f]{16})");

    static CopyName of(Placement placement, Index.Claim claim) {
        return new CopyName(placement.groupOf(claim.key()), claim.ballot(), claim.writeId());
    }

    static Optional<CopyName> parse(String name) {
        Matcher parts = FORM.matcher(name);
        return parts.matches()
                ? Optional.of(new CopyName(
                        Integer.parseInt(parts.group(1)),
                        HexFormat.fromHexDigitsToLong(parts.group(2)),
                        HexFormat.fromHexDigitsToLong(parts.group(3))))
                : Optional.empty();
    }

    @Override
    public String toString() {
        return group + "/" + HexFormat.of().toHexDigits(ballot) + "-"
                + HexFormat.of().toHexDigits(writeId);
    }
}
