package io.tallyhouse.torture.check;

import com.google.errorprone.annotations.FormatMethod;

/** What a record is judged by. */
public enum Promise {
    DURABLE("acknowledged commits survive"),
    FRESH("a read through any node sees every commit acknowledged or seen before it"),
    INCREASING("a table's snapshot ids only increase"),
    WHOLE("readers see whole commits or nothing"),
    CONFLICTS("two conflicting commits never both succeed"),
    REFUSED("a refused commit is never applied"),
    RESENDS("a resend gets the first answer"),
    PINNED("what a pin, tag or hold keeps stays readable"),
    EXPIRED("expired snapshots never reappear"),
    NAMES("a name shows its last change, so dropped tables never reappear"),
    TENANTS("tenants see nothing of each other"),
    GRANTS("a credential can do what its grants cover, and nothing else"),
    REVOKED("a credential works until it is revoked, and not a minute after"),
    WRITE_ONCE("an object keeps its first acknowledged bytes"),
    FULL_DISKS("reads go on while disks are full"),
    SOUND("no answer is outside the contract, the cluster recovers, and its audit is clean"),
    EXERCISED("the run did enough for the above to mean something");

    private final String words;

    Promise(String words) {
        this.words = words;
    }

    public String words() {
        return words;
    }

    @FormatMethod
    Violation brokenBy(String format, Object... evidence) {
        return new Violation(this, format.formatted(evidence));
    }
}
