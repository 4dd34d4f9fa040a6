package io.tallyhouse.s3;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import com.google.common.primitives.Ints;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.catalog.TablePaths;
import java.util.HexFormat;
import java.util.random.RandomGenerator;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A multipart upload. Nothing records it: its id and key together name the directory that its parts lie in. */
record Upload(TableId table, String key, String id) {
    static final int MAX_PARTS = 10_000;

    private static final Pattern ID = Pattern.compile("[0-9a-f]{32}");
    private static final int NAME_LENGTH = 32;

    Upload {
        if (!ID.matcher(id).matches()) {
            throw S3Error.NO_SUCH_UPLOAD.because("no upload has that id");
        }
        if (ObjectKeys.isDirectoryMarker(key)) {
            throw ObjectWrites.markerWithContent();
        }
    }

    static String newId(RandomGenerator random) {
        return HexFormat.of().toHexDigits(random.nextLong()) + HexFormat.of().toHexDigits(random.nextLong());
    }

    static int partNumber(@Nullable String text) {
        Integer number = text == null ? null : Ints.tryParse(text);
        if (number == null || number < 1 || number > MAX_PARTS) {
            throw S3Error.INVALID_ARGUMENT.because("a part number is from 1 to " + MAX_PARTS);
        }
        return number;
    }

    String directory() {
        String name = Hashing.sha256().hashString(id + key, UTF_8).toString().substring(0, NAME_LENGTH);
        return table.keyPrefix() + TablePaths.UPLOADS + name + "/";
    }

    /** Each attempt at a part has a key of its own, so a part can be replaced although objects cannot. */
    String partKey(int number, long attempt) {
        return directory() + number + "-" + HexFormat.of().toHexDigits(attempt);
    }
}
