package gavel.client.trader;

import gavel.client.ClusterException;
import gavel.crypto.sign.SigningKey;
import gavel.crypto.sign.VerifyingKey;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.attribute.FileTime;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;

/** The folder's keys, and which of them the cluster takes. Thread-safe. */
final class Keys {
    private final AccountFolder folder;
    private volatile List<SigningKey> keys = List.of();
    private volatile FileTime loaded = FileTime.fromMillis(0);
    private volatile Optional<VerifyingKey> working = Optional.empty();

    Keys(AccountFolder folder) {
        this.folder = folder;
    }

    /** Another process may have added one. */
    void reload() {
        FileTime changed = changed();
        keys = folder.keys();
        loaded = changed;
    }

    /** Newest first, after a {@link #reload} if the folder's list of files has changed, which is far cheaper to tell. */
    List<SigningKey> current() {
        if (!changed().equals(loaded)) {
            reload();
        }
        return newestFirst();
    }

    private FileTime changed() {
        try {
            return Files.getLastModifiedTime(folder.path());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** The one that last worked, and then the newest first: the exchange may not have changed to that yet. */
    List<SigningKey> all() {
        Optional<VerifyingKey> first = working;
        return newestFirst().stream()
                .sorted(Comparator.comparing(key -> !first.equals(Optional.of(key.verifyingKey()))))
                .toList();
    }

    SigningKey likeliest() {
        return all().getFirst();
    }

    Optional<SigningKey> find(VerifyingKey wanted) {
        return all().stream().filter(key -> key.verifyingKey().equals(wanted)).findFirst();
    }

    /** In the folder's order, whichever has worked. */
    List<SigningKey> newestFirst() {
        if (keys.isEmpty()) {
            reload();
        }
        if (keys.isEmpty()) {
            throw new IllegalArgumentException(folder.path() + " holds no key");
        }
        return keys;
    }

    /** Asks with each key until one is not refused. */
    <T> T withAny(Function<SigningKey, T> question) {
        Set<String> refusals = new LinkedHashSet<>();
        for (SigningKey key : all()) {
            try {
                T answer = question.apply(key);
                working = Optional.of(key.verifyingKey());
                return answer;
            } catch (ClusterException e) {
                if (!e.isRefusal() || e instanceof ClusterException.Archived) {
                    throw e;
                }
                refusals.add(e.getMessage());
            }
        }
        throw new ClusterException(true, String.join("; with another key of the folder's, ", refusals));
    }
}
