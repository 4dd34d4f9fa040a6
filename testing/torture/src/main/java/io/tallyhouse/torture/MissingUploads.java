package io.tallyhouse.torture;

import io.tallyhouse.model.catalog.Commits;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A statement or a merge starts over when its file is missing, so only the node's log can show that the store lost it. */
public final class MissingUploads {
    /** A statement names each file by a UUIDv7, just before it uploads it. */
    private static final Pattern OF_A_STATEMENT =
            Pattern.compile("must write its files again: .*/data/(\\p{XDigit}{8})-(\\p{XDigit}{4})-7");

    private static final Pattern OF_A_MERGE = Pattern.compile("must write again what it stored at (\\S+):");

    private MissingUploads() {}

    /** How old the file was, if this line of a log says that one was missing. */
    public static Optional<Duration> ageIn(String line) {
        return writtenAt(line)
                .filter(_ -> line.contains(Commits.MISSING_UPLOAD))
                .map(written -> Duration.between(written, Instant.parse(line.substring(0, line.indexOf(' ')))));
    }

    private static Optional<Instant> writtenAt(String line) {
        Matcher statement = OF_A_STATEMENT.matcher(line);
        if (statement.find()) {
            return Optional.of(Instant.ofEpochMilli(Long.parseLong(statement.group(1) + statement.group(2), 16)));
        }
        return OF_A_MERGE.matcher(line).results().findFirst().map(merge -> Instant.parse(merge.group(1)));
    }
}
