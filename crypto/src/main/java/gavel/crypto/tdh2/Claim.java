package gavel.crypto.tdh2;

import gavel.crypto.group.Element;
import gavel.wire.Digest;
import gavel.wire.Domain;

/**
 * The claim that each element is c times its ciphertext's u, where {@code key} is cG. The key is part of the claim so
 * that c is fixed before a fold's weights are: whoever could still choose c afterwards, by choosing a blind, could make
 * wrong elements fold to a right sum.
 */
public record Claim(Element key, Elements elements) {
    private static final Domain DIGEST = new Domain("tdh2-claim");

    public Digest digest() {
        return DIGEST.hash(key, elements.digest());
    }
}
