package gavel.cli.exchange;

import gavel.crypto.sign.SigningKey;
import gavel.protocol.Money;
import gavel.protocol.file.DurableFiles;
import gavel.wire.Digest;
import gavel.wire.Domain;
import gavel.wire.MalformedException;
import gavel.wire.Wire;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/**
 * What the ledger does not keep of the commands that listed auctions from one folder. Without a note a command is taken
 * for a repeat sooner, never later, so one may be lost.
 */
public final class ListingNotes {
    private static final Domain RESERVES = new Domain("noted-reserves");

    /**
     * How one auction was listed.
     *
     * @param reason that of the postponement, if it was one
     * @param reserves like a salt, it lets whoever also has the key check a guess
     */
    public record Note(Optional<String> reason, Digest reserves) {}

    private final Path folder;
    private final SigningKey key;

    ListingNotes(Path folder, SigningKey key) {
        this.folder = folder;
        this.key = key;
    }

    Digest digest(Digest auction, List<Money> reserves) {
        return RESERVES.hash(key.seed(), auction, Wire.concat(reserves.toArray()));
    }

    void keep(Digest auction, Optional<String> reason, List<Money> reserves) {
        try {
            DurableFiles.writeSecret(file(auction), Wire.encode(new Note(reason, digest(auction, reserves))));
        } catch (UncheckedIOException _) {
            // The auction is listed by now, so a folder that is read-only must not fail the command.
        }
    }

    Optional<Note> of(Digest auction) {
        try {
            return Optional.of(Wire.decode(Note.class, Files.readAllBytes(file(auction))));
        } catch (IOException | MalformedException _) {
            return Optional.empty();
        }
    }

    private Path file(Digest auction) {
        return folder.resolve(auction + ".note");
    }
}
