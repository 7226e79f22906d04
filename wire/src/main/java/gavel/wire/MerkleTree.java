package gavel.wire;

import java.security.DigestException;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * A binary hash tree. Neighbours are paired level by level, and an odd last node moves up unchanged. The root hashes
 * the leaf count with the top node, so a path proves a position and the count as well as a leaf. Leaves must be hashes
 * from a domain of their own.
 */
public final class MerkleTree {
    private static final Domain NODE = new Domain("node");
    private static final Domain ROOT = new Domain("root");
    private static final int SIZE = Digest.SIZE;

    /** The proof that a leaf is number {@code index} of {@code count}: its siblings, lowest first. */
    public record Path(int index, int count, List<Digest> siblings) {
        public Path {
            if (index < 0 || index >= count || siblings.size() > Integer.SIZE) {
                throw new IllegalArgumentException("no path leads to leaf " + index + " of " + count);
            }
        }

        /** The root that this path gives {@code leaf}, or nothing if the path has the wrong length. */
        public Optional<Digest> root(Digest leaf) {
            Digest node = leaf;
            byte[] pair = new byte[2 * SIZE];
            int used = 0;
            for (int at = index, last = count - 1; last > 0; at /= 2, last /= 2) {
                if ((at ^ 1) <= last) {
                    if (used == siblings.size()) {
                        return Optional.empty();
                    }
                    node.write(pair, at % 2 * SIZE);
                    siblings.get(used++).write(pair, (1 - at % 2) * SIZE);
                    node = NODE.hashRaw(pair, 0, pair.length);
                }
            }
            return used == siblings.size() ? Optional.of(ROOT.hash(count, node)) : Optional.empty();
        }

        /** Without the highest siblings that {@code other} has too. Neighbours' paths differ in two, on average. */
        public Path abridged(Path other) {
            int own = siblings.size();
            for (int theirs = other.siblings.size();
                    own > 0 && theirs > 0 && siblings.get(own - 1).equals(other.siblings.get(theirs - 1));
                    theirs--) {
                own--;
            }
            return new Path(index, count, siblings.subList(0, own));
        }

        /** Undoes {@link #abridged}. A path that is whole, or that {@code other} cannot complete, stays as it is. */
        public Path completed(Path other) {
            int missing = -siblings.size();
            for (int at = index, last = count - 1; last > 0; at /= 2, last /= 2) {
                missing += (at ^ 1) <= last ? 1 : 0;
            }
            int theirs = other.siblings.size();
            if (missing <= 0 || missing > theirs) {
                return this;
            }
            List<Digest> all = new ArrayList<>(siblings);
            all.addAll(other.siblings.subList(theirs - missing, theirs));
            return new Path(index, count, List.copyOf(all));
        }

        public boolean proves(Digest leaf, Digest root) {
            return root(leaf).filter(root::equals).isPresent();
        }
    }

    private final List<byte[]> levels = new ArrayList<>();

    /** A tree over 32-byte leaves laid end to end. It keeps the array. */
    public MerkleTree(byte[] leaves) {
        levels.add(leaves);
        while (levels.getLast().length > SIZE) {
            levels.add(parents(levels.getLast()));
        }
    }

    public static MerkleTree of(List<Digest> leaves) {
        byte[] bytes = new byte[leaves.size() * SIZE];
        for (int i = 0; i < leaves.size(); i++) {
            leaves.get(i).write(bytes, i * SIZE);
        }
        return new MerkleTree(bytes);
    }

    public int count() {
        return levels.getFirst().length / SIZE;
    }

    public Digest leaf(int index) {
        return Digest.read(levels.getFirst(), index * SIZE);
    }

    public Digest root() {
        return ROOT.hash(count(), count() == 0 ? Digest.ZERO : Digest.read(levels.getLast(), 0));
    }

    public Path path(int index) {
        List<Digest> siblings = new ArrayList<>();
        int at = index;
        for (byte[] level : levels) {
            if ((at ^ 1) < level.length / SIZE) {
                siblings.add(Digest.read(level, (at ^ 1) * SIZE));
            }
            at /= 2;
        }
        return new Path(index, count(), List.copyOf(siblings));
    }

    private static byte[] parents(byte[] level) {
        int count = level.length / SIZE;
        byte[] parents = new byte[(count + 1) / 2 * SIZE];
        try {
            for (int i = 0; i < count / 2; i++) {
                MessageDigest sha = NODE.start();
                sha.update(level, 2 * i * SIZE, 2 * SIZE);
                sha.digest(parents, i * SIZE, SIZE);
            }
        } catch (DigestException e) {
            throw new AssertionError("the level has room for every parent", e);
        }
        if (count % 2 == 1) {
            System.arraycopy(level, level.length - SIZE, parents, parents.length - SIZE, SIZE);
        }
        return parents;
    }
}
