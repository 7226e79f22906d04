package gavel.crypto.field;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.wire.Digest;
import gavel.wire.Domain;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ShortHashesTest {
@ParameterizedTest
@CsvSource({"body-mask, 20", "link-mask, 24", "four, 16", "ab, 23", "abc, 17", "the-longest-that-fits-1, 24"})
@Timeout(120)
void everyLaneHasTheDomainsHashHoweverManyAreUsed(String name, int length) throws InterruptedException {
ShortHashes.warmUp();
while (Warmer.machineSuits() && !Warmer.HASHES.isWarm()) {
Thread.sleep(10);
}
Random random = new Random(length);
Domain domain = new Domain(name);
ShortHashes hashes = new ShortHashes(domain, length);
for (int count = ShortHashes.LANES; count > 0; count--) {
byte[][] inputs = new byte[count][length];
for (int lane = 0; lane < count; lane++) {
random.nextBytes(inputs[lane]);
Digest words = Digest.read(Arrays.copyOf(inputs[lane], Digest.SIZE), 0);
hashes.set(lane, words.w0(), words.w1(), words.w2());
}
hashes.hash(count);
for (int lane = 0; lane < count; lane++) {
assertThat(new Digest(hashes.get(lane, 0), hashes.get(lane, 1), hashes.get(lane, 2), hashes.get(lane, 3))).isEqualTo(domain.hashRaw(inputs[lane], 0, length));
}
}
}
}
