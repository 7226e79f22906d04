package gavel.cli.validator;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.protocol.file.Passphrases;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;

/** Every kind of key works from an encrypted file, and no plain one appears beside it. */
@Isolated
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class EncryptedKeysTest {
    private static final String CLUSTER = " --cluster @1/a/cluster.json";

    @TempDir
    Path folder;

    private Administrator admin;

    @BeforeEach
    void writePassphrases() throws IOException {
        admin = new Administrator(folder);
        Files.writeString(folder.resolve("right"), "blåbær på fjellet\n");
        Files.writeString(folder.resolve("notepad"), "\uFEFFblåbær på fjellet\r\n", StandardCharsets.UTF_16LE);
        Files.writeString(folder.resolve("other"), "another long passphrase");
        Files.writeString(folder.resolve("short"), "too short\n");
    }

    @AfterEach
    void stop() {
        System.clearProperty(Passphrases.PROPERTY);
        admin.close();
    }

    @Test
    void validatorsTheExchangeAndATraderWorkWithNoPlainKey() throws Exception {
        List<String> members = List.of("a", "b");
        members.forEach(name -> admin.init(1, name, 1, ""));
        String exchange = admin.ok("exchange create-key @exchange.key").strip();
        Files.writeString(folder.resolve("anna.csv"), admin.ok("account create anna --dir @anna"));
        assertThat(admin.ok("key encrypt @1/a/keys @1/b/keys @exchange.key @anna --passphrase-file @right"))
                .hasLineCount(4);

        give("notepad");
        admin.holdCeremony(1, members, "--name grid --threshold 2 --exchange " + exchange);
        admin.start("1/a/validator-0.json", "1/b/validator-0.json");
        Files.writeString(folder.resolve("money.csv"), "account,amount\nanna,100\n");
        Files.writeString(folder.resolve("lots.csv"), "lot,reserve,deposit\nnorth,1,50\n");
        Stream.of("enrol @anna.csv", "credit @money.csv --reference first", "list @lots.csv --name daily --close +1h")
                .forEach(order -> admin.ok("exchange " + order + " --key @exchange.key" + CLUSTER));
        assertThat(admin.ok("bid place north 20 --account @anna --auction daily" + CLUSTER))
                .contains("acknowledged");
        admin.ok("account new-key --account @anna");
        admin.ok("validator backup @1/a/validator-0.json --out @backup --passphrase-file @other");
        admin.ok("validator restore @backup --keys @restored --passphrase-file @other");

        try (Stream<Path> files = Files.walk(folder)) {
            assertThat(files.filter(file -> file.toString().matches(".*/(identity|share-.*|key-.*)\\.json|.*\\.key")))
                    .hasSize(9)
                    .allSatisfy(file -> assertThat(file)
                            .content()
                            .contains("\"gavel-encrypted\"")
                            .doesNotContain("seed"));
        }
        give("other");
        admin.refused("validator run @1/a/validator-0.json", 2, "the passphrase is wrong");
    }

    @Test
    void aMistakeChangesNothingAndAPassphraseCanBeChangedAndRemoved() throws IOException {
        admin.ok("exchange create-key @one.key");
        Path key = folder.resolve("one.key");
        String plain = Files.readString(key);
        admin.refused("key encrypt @one.key", 2, "give --passphrase-file");
        admin.refused("key encrypt @one.key --passphrase-file @short", 2, "at least 12");
        admin.refused("key encrypt @one.key @other --passphrase-file @right", 2, "other is neither a key file");
        admin.refused("key encrypt @one.key @none --passphrase-file @right", 2, "none does not exist");
        assertThat(key).hasContent(plain);

        admin.ok("key encrypt @one.key --passphrase-file @right");
        admin.refused("key decrypt @one.key", 2, "Set GAVEL_PASSPHRASE_FILE");
        give("right");
        admin.ok("key encrypt @one.key --passphrase-file @other");
        admin.refused("key decrypt @one.key", 2, "the passphrase is wrong");
        give("other");
        String whole = Files.readString(key);
        int last = whole.lastIndexOf('"') - 8;
        Files.writeString(
                folder.resolve("damaged.key"),
                whole.substring(0, last) + (whole.charAt(last) == '0' ? '1' : '0') + whole.substring(last + 1));
        admin.refused("key decrypt @one.key @damaged.key", 2, "damaged.key is damaged");
        assertThat(key).hasContent(whole);
        admin.ok("key decrypt @one.key");
        assertThat(key).hasContent(plain);
    }

    @Test
    void aChangeThatStoppedAmongItsRenamesIsFinishedByItsRepeat() throws IOException {
        admin.ok("exchange create-key @one.key");
        admin.ok("exchange create-key @two.key");
        String plain = Files.readString(folder.resolve("one.key"));
        admin.ok("key encrypt @one.key --passphrase-file @other");
        admin.ok("key encrypt @two.key --passphrase-file @right");

        give("right");
        admin.ok("key encrypt @one.key @two.key --passphrase-file @other");

        give("other");
        admin.ok("key decrypt @one.key @two.key");
        assertThat(folder.resolve("one.key")).hasContent(plain);
    }

    @Test
    void keysComeBackPlainOnlyIfTheyWere() {
        admin.init(1, "a", 1, "");
        admin.ok("validator backup @1/a/validator-0.json --out @of-plain --passphrase-file @right");
        admin.ok("key encrypt @1/a/keys --passphrase-file @other");
        give("other");
        admin.ok("validator backup @1/a/validator-0.json --out @of-encrypted --passphrase-file @right");
        System.clearProperty(Passphrases.PROPERTY);

        admin.ok("validator restore @of-plain --keys @plain --passphrase-file @right");
        admin.ok("validator restore @of-encrypted --keys @encrypted --passphrase-file @right");
        admin.ok("validator restore @of-encrypted --keys @encrypted --passphrase-file @right");

        assertThat(folder.resolve("encrypted/identity.json")).content().contains("gavel-encrypted");
        give("right");
        admin.ok("key decrypt @encrypted");
        assertThat(folder.resolve("encrypted/identity.json"))
                .hasSameTextualContentAs(folder.resolve("plain/identity.json"));
    }

    @Test
    void anEncryptedShareBesideAPlainIdentityDoesNotComeBackPlain() throws IOException {
        Path share = shareOfACeremony();
        admin.ok("key encrypt " + share + " --passphrase-file @other");
        give("other");
        admin.ok("validator backup @1/a/validator-0.json --out @backup --passphrase-file @right");
        System.clearProperty(Passphrases.PROPERTY);

        admin.ok("validator restore @backup --keys @restored --passphrase-file @right");

        assertThat(folder.resolve("restored").resolve(share.getFileName()))
                .content()
                .contains("gavel-encrypted");
    }

    @Test
    void aRestoreUnderAnotherPassphraseThanTheFoldersAddsNothing() throws IOException {
        Path share = shareOfACeremony();
        admin.ok("validator backup @1/a/validator-0.json --out @backup --passphrase-file @right");
        admin.ok("key encrypt @1/a/keys --passphrase-file @right");
        Files.delete(share);
        String restore = "validator restore @backup --keys @1/a/keys --passphrase-file @right";

        give("other");
        assertThat(admin.gavel(restore).exit()).isEqualTo(2);
        assertThat(share).doesNotExist();

        give("right");
        admin.ok(restore);
        assertThat(admin.ok("key decrypt @1/a/keys")).hasLineCount(2);
    }

    private Path shareOfACeremony() throws IOException {
        List<String> members = List.of("a", "b");
        members.forEach(name -> admin.init(1, name, 1, ""));
        String exchange = admin.ok("exchange create-key @exchange.key").strip();
        admin.holdCeremony(1, members, "--name grid --threshold 2 --exchange " + exchange);
        try (var shares = Files.newDirectoryStream(folder.resolve("1/a/keys"), "share-*.json")) {
            return shares.iterator().next();
        }
    }

    private void give(String file) {
        System.setProperty(Passphrases.PROPERTY, folder.resolve(file).toString());
    }
}
