package gavel.protocol.quorum;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;

/**
 * Finds voices that all agree. A liar may claim any boots, so of two that disagree either may be at fault, and the
 * search must be exact. With one voice from each validator and k to spare it branches about 1.47^k times at worst.
 */
final class QuorumSearch {
    private final List<? extends Voice> voices;

    /** For each voice, itself and those that it cannot count with. */
    private final List<BitSet> excluded = new ArrayList<>();

    private QuorumSearch(List<? extends Voice> voices) {
        this.voices = voices;
        for (int i = 0; i < voices.size(); i++) {
            excluded.add(new BitSet());
            for (int j = 0; j <= i; j++) {
                if (!voices.get(i).agreesWith(voices.get(j))) {
                    excluded.get(i).set(j);
                    excluded.get(j).set(i);
                }
            }
        }
    }

    static <V extends Voice> Optional<List<V>> choose(List<V> voices, int count) {
        BitSet all = new BitSet();
        all.set(0, voices.size());
        if (validators(voices, all) < count) {
            return Optional.empty();
        }
        List<V> first = firstThatAgree(voices, count);
        if (first.size() == count) {
            return Optional.of(first);
        }
        return new QuorumSearch(voices)
                .search(all, count)
                .map(found -> found.stream().limit(count).mapToObj(voices::get).toList());
    }

    private static <V extends Voice> List<V> firstThatAgree(List<V> voices, int count) {
        List<V> chosen = new ArrayList<>(count);
        BitSet validators = new BitSet();
        // While all have the same boots, as is usual, no pair needs a look.
        boolean sameBoots = true;
        for (int i = 0; i < voices.size() && chosen.size() < count; i++) {
            V voice = voices.get(i);
            sameBoots = sameBoots && voice.boots().equals(voices.getFirst().boots());
            if (!validators.get(voice.validator())
                    && (sameBoots || chosen.stream().allMatch(voice::agreesWith))) {
                validators.set(voice.validator());
                chosen.add(voice);
            }
        }
        return chosen;
    }

    /** Returns at least {@code count} of the candidates, which it may change. */
    private Optional<BitSet> search(BitSet candidates, int count) {
        dropNeedless(candidates);
        if (validators(voices, candidates) < count) {
            return Optional.empty();
        }
        int mostDisputed = -1;
        int most = 1;
        for (int i = candidates.nextSetBit(0); i >= 0; i = candidates.nextSetBit(i + 1)) {
            int excludes = excludedAmong(candidates, i).cardinality();
            if (excludes > most) {
                most = excludes;
                mostDisputed = i;
            }
        }
        if (mostDisputed < 0) {
            return Optional.of(candidates);
        }
        BitSet with = (BitSet) candidates.clone();
        with.andNot(excluded.get(mostDisputed));
        with.set(mostDisputed);
        candidates.clear(mostDisputed);
        return search(candidates, count).or(() -> search(with, count));
    }

    /** A voice is needless if a rival excludes nothing more than it does, since the rival can always take its place. */
    private void dropNeedless(BitSet candidates) {
        for (int before = -1; before != candidates.cardinality(); ) {
            before = candidates.cardinality();
            for (int i = candidates.nextSetBit(0); i >= 0; i = candidates.nextSetBit(i + 1)) {
                BitSet rivals = excludedAmong(candidates, i);
                BitSet needless = (BitSet) rivals.clone();
                rivals.stream().forEach(rival -> needless.and(excluded.get(rival)));
                needless.clear(i);
                candidates.andNot(needless);
            }
        }
    }

    private BitSet excludedAmong(BitSet candidates, int voice) {
        BitSet among = (BitSet) candidates.clone();
        among.and(excluded.get(voice));
        return among;
    }

    private static int validators(List<? extends Voice> voices, BitSet among) {
        BitSet validators = new BitSet();
        for (int i = among.nextSetBit(0); i >= 0; i = among.nextSetBit(i + 1)) {
            validators.set(voices.get(i).validator());
        }
        return validators.cardinality();
    }
}
