package gavel.cli.desk;

import gavel.protocol.Names;
import gavel.protocol.file.DurableFiles;
import gavel.protocol.file.Json;
import gavel.protocol.file.Presence;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.Stream;

/** The desk's users in an account's folder. Each has a file, which is read for every call, so that a change holds at once. */
final class Users {
    private static final String ENDING = ".json";

    /** @param grant new for each user that is added, so that one who is removed and added again has another address */
    record Granted(User user, String grant) {}

    private final Path folder;

    Users(Path account) {
        this.folder = account.resolve("desk").resolve("users");
    }

    /** Whether it has ever had one. */
    boolean areSetUp() {
        return Presence.isFolder(folder);
    }

    /** One that exists gets these rights, and keeps its address. */
    void put(User user) {
        String grant = find(user.name())
                .map(Granted::grant)
                .orElseGet(() -> UUID.randomUUID().toString());
        DurableFiles.writeSecret(file(user.name()), Json.encode(new Granted(user, grant)));
    }

    void remove(String name) throws IOException {
        if (!Files.deleteIfExists(file(name))) {
            throw new IllegalArgumentException("the desk has no user " + name);
        }
        DurableFiles.syncFolder(folder);
    }

    /** Empty also if nobody can have the name, or if its file is damaged, which gives no right. */
    Optional<Granted> find(String name) {
        try {
            return Optional.of(Json.decode(Granted.class, Files.readAllBytes(file(name))));
        } catch (NoSuchFileException | IllegalArgumentException _) {
            return Optional.empty();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    List<String> names() {
        if (!areSetUp()) {
            return List.of();
        }
        try (Stream<Path> files = Files.list(folder)) {
            return files.map(file -> String.valueOf(file.getFileName()))
                    .filter(name -> name.matches("[a-z0-9._-]+\\.json"))
                    .map(name -> name.substring(0, name.length() - ENDING.length()))
                    .sorted()
                    .toList();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    List<Granted> all() {
        return names().stream().flatMap(name -> find(name).stream()).toList();
    }

    /** Some file systems ignore case, so all do here. */
    private Path file(String name) {
        return folder.resolve(Names.check("user", name).toLowerCase(Locale.ROOT) + ENDING);
    }
}
