package io.tallyhouse.iceberg;

import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import java.util.function.Supplier;
import org.apache.iceberg.exceptions.CommitFailedException;

/** Turns the complaints of Iceberg's library into refusals, and tells refusals apart. */
public final class IcebergRefusals {
    /** A busy shard can refuse one read, and a stock client would not resend the change. */
    private static final int REPLY_TRIES = 2;

    private IcebergRefusals() {}

    /** Runs Iceberg's code on a caller's input. It must do no I/O, since every failure is blamed on that input. */
    public static <T> T checked(String what, Supplier<T> step) {
        try {
            return step.get();
        } catch (RequestException refusal) {
            throw refusal;
        } catch (CommitFailedException conflict) {
            throw Failure.CONFLICT.because(String.valueOf(conflict.getMessage()));
        } catch (RuntimeException complaint) {
            throw Failure.INVALID.because("invalid " + what + ": " + complaint.getMessage(), complaint);
        }
    }

    public static void check(String what, Runnable step) {
        checked(what, () -> {
            step.run();
            return true;
        });
    }

    /** Reads the reply to a change that has been applied, where no failure may pass for a refusal of that change. */
    public static <T> T afterChange(Supplier<T> read) {
        for (int tries = 1; ; tries++) {
            try {
                return read.get();
            } catch (RequestException failure) {
                if (tries == REPLY_TRIES || isFinal(failure)) {
                    throw Failure.UNKNOWN.because(
                            "the change landed, but its result cannot be shown: " + failure.getMessage());
                }
            }
        }
    }

    /** Whether the table, snapshot or object that was asked for does not exist, or no longer does. */
    public static boolean isGone(RequestException failure) {
        return switch (failure.failure()) {
            case NOT_FOUND, NO_SUCH_TABLE, EXPIRED -> true;
            default -> false;
        };
    }

    /** Whether a resend would meet the same answer. */
    public static boolean isFinal(RequestException failure) {
        return failure.failure() != Failure.UNKNOWN && failure.failure() != Failure.UNAVAILABLE;
    }
}
