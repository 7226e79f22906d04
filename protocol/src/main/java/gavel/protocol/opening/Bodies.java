package gavel.protocol.opening;

import gavel.crypto.group.Element;
import gavel.crypto.tdh2.Elements;
import gavel.protocol.bid.Amounts;
import gavel.protocol.bid.Content;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.IntFunction;

/** All of a chunk that it takes to turn keys into amounts. It shows nothing about proofs, so it gets no share. */
public final class Bodies {
    private final Openable openable;
    private final Elements u;
    private final IntFunction<Sealed> sealed;

    /** {@code sealed} gives what is at each openable position. */
    public Bodies(Openable openable, IntFunction<Sealed> sealed) {
        ByteBuffer firsts = ByteBuffer.allocate(openable.count() * Element.SIZE);
        for (int position : openable.positions()) {
            firsts.put(sealed.apply(position).ciphertext().u().bytes());
        }
        this.openable = openable;
        this.u = new Elements(firsts.array());
        this.sealed = sealed;
    }

    Bodies followedBy(Bodies more) {
        int size = openable.size();
        IntFunction<Sealed> first = sealed;
        IntFunction<Sealed> second = more.sealed;
        return new Bodies(
                openable.followedBy(more.openable), at -> at < size ? first.apply(at) : second.apply(at - size));
    }

    public Openable openable() {
        return openable;
    }

    /** The u of each openable ciphertext. */
    public Elements u() {
        return u;
    }

    /**
     * The cents at each position, or {@link Amounts#UNOPENABLE}, and after those the megawatts at each, given the verified
     * K of each openable ciphertext.
     */
    public long[] amounts(Elements keys) {
        long[] amounts = new long[2 * openable.size()];
        Arrays.fill(amounts, 0, openable.size(), Amounts.UNOPENABLE);
        int[] positions = openable.positions();
        for (int i = 0; i < positions.length; i++) {
            Content content = sealed.apply(positions[i]).open(keys.get(i));
            amounts[positions[i]] = content.cents();
            amounts[openable.size() + positions[i]] = content.megawatts();
        }
        return amounts;
    }
}
