package io.tallyhouse.server.config;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tallyhouse.membership.DurableFiles;
import java.io.IOException;
import java.io.StringReader;
import java.io.StringWriter;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Properties;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** {@code key=value} lines in UTF-8, in the syntax of Java properties. */
public final class ConfigFile {
    private ConfigFile() {}

    public static Map<String, String> read(Path file) throws IOException {
        if (!Files.exists(file) || Files.isDirectory(file)) {
            throw new IOException("there is no configuration file " + file);
        }
        Map<String, String> lines = new TreeMap<>();
        Properties collector = new Properties() {
            @Override
            public synchronized @Nullable Object put(Object key, Object value) {
                if (lines.put(key.toString(), value.toString()) != null) {
                    throw new IllegalArgumentException("%s gives the setting %s twice".formatted(file, key));
                }
                return null;
            }
        };
        try {
            collector.load(new StringReader(Files.readString(file).replaceFirst("^\uFEFF", "")));
        } catch (CharacterCodingException notText) {
            throw new IOException(file + " is not UTF-8 text", notText);
        }
        return lines;
    }

    public static void write(Path file, Map<String, String> lines) throws IOException {
        Properties properties = new Properties();
        properties.putAll(lines);
        StringWriter text = new StringWriter();
        properties.store(text, "A Tallyhouse node; see docs/reference/operations.md");
        DurableFiles.replace(file, text.toString().getBytes(UTF_8));
    }
}
