package gavel.cli.exchange;

import gavel.crypto.sign.SigningKey;
import gavel.protocol.Listing;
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
 * What the ledger does not keep of the commands that listed auctions from one folder. Without a listing's note a
 * command is taken for a repeat sooner. Without that of its aim, one that never listed anything passes for a new one.
 */
public final class ListingNotes {
    private static final Domain RESERVES = new Domain("noted-reserves");
    private static final Domain POSTPONEMENT = new Domain("noted-postponement");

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
        write(auction + ".note", new Note(reason, digest(auction, reserves)));
    }

    Optional<Note> of(Digest auction) {
        return read(auction + ".note", Note.class);
    }

    /** The same for each attempt at one postponement. A close that counts from now is no part of it. */
    Digest postponement(Listing listing, boolean fromNow, List<Money> reserves, String reason) {
        Listing lasting = fromNow ? new Listing(listing.name(), 1, listing.lots()) : listing;
        return digest(POSTPONEMENT.hash(lasting, reason), reserves);
    }

    /** Notes the auction that a postponement is about to cancel. */
    void keepAim(Digest postponement, Digest auction) {
        write(postponement + ".aim", auction);
    }

    Optional<Digest> aimOf(Digest postponement) {
        return read(postponement + ".aim", Digest.class);
    }

    private void write(String name, Object value) {
        try {
            DurableFiles.writeSecret(folder.resolve(name), Wire.encode(value));
        } catch (UncheckedIOException _) {
            // A folder that is read-only must not fail the command.
        }
    }

    private <T> Optional<T> read(String name, Class<T> type) {
        try {
            return Optional.of(Wire.decode(type, Files.readAllBytes(folder.resolve(name))));
        } catch (IOException | MalformedException _) {
            return Optional.empty();
        }
    }
}
