package gavel.protocol.opening;

import gavel.crypto.group.Element;
import gavel.crypto.tdh2.Elements;
import gavel.protocol.bid.Content;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/** All that it takes to turn the keys of a chunk's heads into amounts. It shows nothing about proofs, so it gets no share. */
public final class Bodies {
    /** For each head, unless it has no valid ciphertext. */
    private final List<Optional<Envelope>> heads;

    /** Where the valid heads' elements are in the combination. */
    private final int[] ranks;

    private final Elements combined;

    /**
     * @param openable what a check finds of the positions that the combination covers
     * @param needless the positions that are no heads, which include all that the combination skips
     */
    public Bodies(Run run, Combination combination, Openable openable, Places needless) {
        int[] covered = combination.skips().rest(run.size());
        int[] wanted = IntStream.range(0, covered.length)
                .filter(i -> !needless.has(covered[i]))
                .toArray();
        int[] all = openable.ranks();
        this.heads = Arrays.stream(wanted)
                .mapToObj(i -> all[i] == Openable.SHUT ? Optional.<Envelope>empty() : run.at(covered[i]))
                .toList();
        this.ranks = openable.ranksOf(wanted);
        this.combined = combination.claim().elements();
    }

    public int validCount() {
        return ranks.length;
    }

    /** The u of each valid head. */
    public Elements u() {
        ByteBuffer all = ByteBuffer.allocate(ranks.length * Element.SIZE);
        heads.forEach(head ->
                head.ifPresent(envelope -> all.put(envelope.ciphertext().u().bytes())));
        return new Elements(all.array());
    }

    /** The W of each valid head. */
    public Elements blinded() {
        return combined.select(ranks);
    }

    /** What the heads hide, given the verified K of each valid one. */
    public OpenedHeads open(Elements keys) {
        List<OpenedHeads.Head> opened = new ArrayList<>();
        int next = 0;
        for (Optional<Envelope> head : heads) {
            if (head.isPresent()) {
                Element k = keys.get(next++);
                opened.add(new OpenedHeads.Head(head.get().open(k), head.get().linkKey(k)));
            } else {
                opened.add(new OpenedHeads.Head(Content.NONE, Optional.empty()));
            }
        }
        return OpenedHeads.of(opened);
    }
}
