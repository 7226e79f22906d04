package gavel.protocol.file;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import gavel.wire.MalformedException;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A kind of JSON file: one record, with {@code "format": "gavel-NAME"} and {@code "version"} in front.
 *
 * @param versionOf the version that a value is written with, from {@code oldest} to {@code version}
 * @param secret whether the file is for its owner alone, is never written over, and is never quoted in an error
 */
public record FileFormat<T>(
        String name, int oldest, int version, ToIntFunction<T> versionOf, Class<T> type, boolean secret) {
    private static final int MAX_BYTES = 64 << 20;
    private static final String PREFIX = "gavel-";
    private static final Pattern HEAD = Pattern.compile("\\{\\s*\"format\"\\s*:\\s*\"" + PREFIX + "([a-z-]+)\"");
    private static final int HEAD_BYTES = 128;

    public FileFormat(String name, int version, Class<T> type, boolean secret) {
        this(name, version, version, _ -> version, type, secret);
    }

    public byte[] encode(T value) {
        ObjectNode tree = Json.mapper()
                .createObjectNode()
                .put("format", PREFIX + name)
                .put("version", versionOf.applyAsInt(value));
        tree.setAll(Json.mapper().<ObjectNode>valueToTree(value));
        return (Json.pretty(tree) + "\n").getBytes(StandardCharsets.UTF_8);
    }

    /** Throws {@link MalformedException}, with a message that begins with {@code source}. */
    public T decode(byte[] content, String source) {
        JsonNode tree = parse(source, () -> Json.decode(JsonNode.class, content));
        String format = tree.path("format").asText();
        if (!(tree instanceof ObjectNode fields) || !format.equals(PREFIX + name)) {
            String found = format.matches(PREFIX + "[a-z-]{1,32}") ? ", but a " + format + " file" : "";
            throw new MalformedException(source + " is not a " + PREFIX + name + " file" + found);
        }
        int found = fields.path("version").asInt();
        if (found < oldest || found > version) {
            throw new MalformedException(
                    "%s has format version %d, and this release reads version %d".formatted(source, found, version));
        }
        fields.remove("format");
        fields.remove("version");
        return parse(source, () -> Json.decode(type, fields));
    }

    public T read(Path file) {
        return decode(content(file), file.toString());
    }

    /** Whether the file says that it is of this kind. */
    public boolean matches(Path file) {
        JsonNode tree = parse(file.toString(), () -> Json.decode(JsonNode.class, content(file)));
        return tree.path("format").asText().equals(PREFIX + name);
    }

    public void write(Path file, T value) {
        if (secret) {
            DurableFiles.createSecret(file, encode(value));
        } else {
            checkReplaceable(file, name);
            DurableFiles.write(file, encode(value));
        }
    }

    /** Throws if writing a {@code kind} there would destroy one of Gavel's files of another kind, such as a key. */
    public static void checkReplaceable(Path file, String kind) {
        kind(file).filter(found -> !found.equals(kind)).ifPresent(found -> {
            throw new IllegalArgumentException(
                    "%s is a %s%s file, which a %s must not replace".formatted(file, PREFIX, found, kind));
        });
    }

    /** The name of its format, if it is an ordinary file that begins as Gavel's do. */
    static Optional<String> kind(Path file) {
        if (!Presence.isFile(file)) {
            return Optional.empty();
        }
        try (InputStream in = Files.newInputStream(file)) {
            return kind(in.readNBytes(HEAD_BYTES));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    static Optional<String> kind(byte[] content) {
        Matcher head =
                HEAD.matcher(new String(content, 0, Math.min(content.length, HEAD_BYTES), StandardCharsets.UTF_8));
        return head.find() ? Optional.of(head.group(1)) : Optional.empty();
    }

    byte[] content(Path file) {
        if (Presence.isFolder(file)) {
            throw new IllegalArgumentException(file + " is a folder, not a " + PREFIX + name + " file");
        }
        try (InputStream in = Files.newInputStream(file)) {
            byte[] content = in.readNBytes(MAX_BYTES + 1);
            if (content.length > MAX_BYTES) {
                throw new IllegalArgumentException(file + " is too large for a " + PREFIX + name + " file");
            }
            return content;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @SuppressWarnings("UnusedException") // The cause of an error in a secret file may quote the secret.
    private <V> V parse(String source, Supplier<V> decoding) {
        try {
            return decoding.get();
        } catch (MalformedException e) {
            throw secret
                    ? new MalformedException(source + " is damaged, or is not a " + PREFIX + name + " file")
                    : new MalformedException(source + ": " + e.getMessage(), e);
        }
    }
}
