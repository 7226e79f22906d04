package gavel.client.trader;

import gavel.crypto.sign.SigningKey;
import gavel.protocol.bid.Content;
import gavel.protocol.bid.KeySecrets;
import gavel.wire.Digest;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/** The bid document that a request is made of. A book's commit hides it, so that every machine of the account can refuse an older one. */
public record DocumentRevision(String document, int revision) {
    Content asNote(SigningKey key, Digest listing) {
        return new Content(new KeySecrets(key, listing).document(document), revision);
    }

    /** Says so if a book that may count, or that waits, was a later revision. */
    Optional<String> outdated(View view, Function<Digest, Sealing> sealings) {
        return view.listings().stream()
                .flatMap(listing -> {
                    Sealing sealing = sealings.apply(listing.auction());
                    List<Long> names = sealing.keys().stream()
                            .map(key -> asNote(key, listing.auction()).cents())
                            .toList();
                    return sealing.read(listing.sets().commits().stream()
                                    .filter(commit -> !commit.wasRefusedForItself() && !view.isBarred(commit))
                                    .toList())
                            .filter(note -> names.contains(note.cents()));
                })
                .map(Content::megawatts)
                .max(Integer::compare)
                .filter(latest -> latest > revision)
                .map(latest ->
                        "the document is revision %d, and the account has set revision %d".formatted(revision, latest));
    }
}
