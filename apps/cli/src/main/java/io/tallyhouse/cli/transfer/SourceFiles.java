package io.tallyhouse.cli.transfer;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Throwables;
import io.tallyhouse.backup.repository.BucketStorage;
import io.tallyhouse.backup.repository.FileStorage;
import io.tallyhouse.cli.PlaceOptions;
import io.tallyhouse.client.storage.Storage;
import io.tallyhouse.model.Failure;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.HttpURLConnection;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.io.OutputFile;
import software.amazon.awssdk.services.s3.model.S3Exception;

/** Reads files on this machine or in S3, with the caller's own keys. It writes nothing. */
@SuppressWarnings("serial") // Iceberg's interface is serializable, but this never leaves the process.
final class SourceFiles implements FileIO {
    static final int LOOKUPS_AT_ONCE = 32;

    private static final Pattern IN_BUCKET = Pattern.compile("(?s)s3[an]?://([^/]+)/?(.*)");

    private final PlaceOptions places;
    private final Map<String, BucketStorage> buckets = new ConcurrentHashMap<>();

    SourceFiles(PlaceOptions places) {
        this.places = places;
    }

    /** @param version changes when the file is written again */
    record Found(InputFile file, String version) {}

    /** The same for each way to spell a location, and without a slash at its end. */
    static String canonical(String location) throws IOException {
        checkArgument(!location.isEmpty(), "name a file or a folder");
        if (IN_BUCKET.matcher(location).matches()) {
            return location.replaceFirst("^s3[an]:", "s3:").replaceFirst("/+$", "");
        }
        checkArgument(Files.exists(local(location)), "there is no file or folder %s", location);
        return local(location).toRealPath(LinkOption.NOFOLLOW_LINKS).toString();
    }

    /** The paths within the folder of the files at any depth, in order. */
    Set<String> list(String folder) {
        try (FileStorage storage = places.open(folder)) {
            return storage.list("").keySet();
        }
    }

    /** The caller's keys may reach only the source itself. */
    Set<String> listIfAllowed(String folder) {
        try {
            return IN_BUCKET.matcher(folder).matches() || Files.isDirectory(local(folder)) ? list(folder) : Set.of();
        } catch (UncheckedIOException failed) {
            if (Throwables.getRootCause(failed) instanceof S3Exception refusal
                    && refusal.statusCode() == HttpURLConnection.HTTP_FORBIDDEN) {
                return Set.of();
            }
            throw failed;
        }
    }

    static String withoutLinks(String location) {
        try {
            return IN_BUCKET.matcher(location).matches() || !Files.exists(local(location))
                    ? location
                    : local(location).toRealPath().toString();
        } catch (IOException problem) {
            throw new UncheckedIOException(problem);
        }
    }

    /** @param listed what it holds as a folder, since in S3 a folder may have an object of the same name */
    boolean isFile(String location, Set<String> listed) {
        Matcher address = IN_BUCKET.matcher(location);
        return address.matches()
                ? listed.isEmpty() && !address.group(2).isEmpty()
                : Files.isRegularFile(local(location));
    }

    Found find(String location) {
        Matcher address = IN_BUCKET.matcher(location);
        if (!address.matches()) {
            File file = local(location).toFile();
            checkArgument(file.isFile(), "there is no file %s", file);
            return new Found(org.apache.iceberg.Files.localInput(file), file.length() + " " + file.lastModified());
        }
        BucketStorage bucket = buckets.computeIfAbsent("s3://" + address.group(1), places::bucket);
        String key = address.group(2);
        BucketStorage.Version version =
                bucket.find(key).orElseThrow(() -> Failure.INVALID.because("there is nothing at " + location));
        return new Found(
                new Storage.RemoteFile(
                        location, version.sizeBytes(), (offset, length) -> bucket.read(key, version, offset, length)),
                version.sizeBytes() + " " + version.tag());
    }

    private static Path local(String location) {
        String path = location.replaceFirst("^file:(//)?", "");
        checkArgument(!path.contains("://"), "%s is neither on this machine nor in S3", location);
        return Path.of(path);
    }

    @Override
    public InputFile newInputFile(String location) {
        return find(location).file();
    }

    @Override
    public OutputFile newOutputFile(String location) {
        throw new UnsupportedOperationException("an import never writes to its source");
    }

    @Override
    public void deleteFile(String location) {
        throw new UnsupportedOperationException("an import never deletes from its source");
    }

    @Override
    public void close() {
        buckets.values().forEach(BucketStorage::close);
    }
}
