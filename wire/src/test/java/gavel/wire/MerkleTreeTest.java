package gavel.wire;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class MerkleTreeTest {
    private static final Domain LEAF = new Domain("test");

    @Test
    void aPathProvesOneLeafAtOnePositionOfOneCount() {
        for (int count = 1; count <= 19; count++) {
            List<Digest> leaves = IntStream.range(0, count).mapToObj(LEAF::hash).toList();
            MerkleTree tree = MerkleTree.of(leaves);
            for (int index = 0; index < count; index++) {
                MerkleTree.Path path = tree.path(index);
                assertThat(path.proves(LEAF.hash(-1), tree.root())).isFalse();
                for (int claimedCount = 1; claimedCount <= 20; claimedCount++) {
                    for (int claimedIndex = 0; claimedIndex < claimedCount; claimedIndex++) {
                        assertThat(new MerkleTree.Path(claimedIndex, claimedCount, path.siblings())
                                        .proves(leaves.get(index), tree.root()))
                                .isEqualTo(claimedIndex == index && claimedCount == count);
                    }
                }
            }
        }
    }

    @Test
    void anAbridgedPathIsCompletedByAnyPathThatItWasAbridgedBy() {
        List<MerkleTree.Path> paths = IntStream.rangeClosed(1, 13)
                .boxed()
                .flatMap(count -> pathsOf(count).stream())
                .toList();
        for (MerkleTree.Path path : paths) {
            assertThat(paths)
                    .allMatch(other -> path.abridged(other).completed(other).equals(path));
        }
    }

    @Test
    void neighboursKeepTwoSiblingsOnAverage() {
        List<MerkleTree.Path> paths = pathsOf(1000);
        int kept = IntStream.range(1, paths.size())
                .map(i -> paths.get(i).abridged(paths.get(i - 1)).siblings().size())
                .sum();

        assertThat(kept).isLessThan(2 * paths.size());
    }

    private static List<MerkleTree.Path> pathsOf(int count) {
        MerkleTree tree =
                MerkleTree.of(IntStream.range(0, count).mapToObj(LEAF::hash).toList());
        return IntStream.range(0, count).mapToObj(tree::path).toList();
    }

    @Test
    void theEmptyTreeIsNotTheTreeOfAZeroLeaf() {
        assertThat(MerkleTree.of(List.of()).root())
                .isNotEqualTo(MerkleTree.of(List.of(Digest.ZERO)).root());
    }
}
