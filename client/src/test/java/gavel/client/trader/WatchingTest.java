package gavel.client.trader;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.client.Client;
import gavel.client.Network;
import gavel.client.ScriptedCluster;
import gavel.crypto.sign.VerifyingKey;
import gavel.protocol.Money;
import gavel.protocol.api.AccountInfo;
import gavel.protocol.api.Balance;
import gavel.protocol.quorum.Certificate;
import gavel.protocol.roll.Extract;
import gavel.protocol.roll.Own;
import gavel.protocol.roll.Schedule;
import gavel.wire.Digest;
import gavel.wire.MerkleTree;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WatchingTest {
    @Test
    void aPushThatWasHeldBackLeavesTheFoldersAdmissions(@TempDir Path folder) throws Exception {
        try (ScriptedCluster servers = new ScriptedCluster();
                Network network = new Network(servers.cluster)) {
            Client client = network.client();
            client.close();
            Trader trader = new Trader(client, AccountFolder.create(folder.resolve("anna"), "anna"));
            VerifyingKey key = trader.keys.likeliest().verifyingKey();
            Balance balance = new Balance(
                    "anna", key, false, Optional.empty(), Money.ZERO, Money.ZERO, Money.ZERO, Money.ZERO, Money.ZERO);
            AccountInfo admitted = new AccountInfo(
                    balance, List.of(new AccountInfo.Admission(Digest.ZERO, key, Optional.empty(), new Money(500))));
            trader.catalogue.hear(admitted);

            Extract beforeTheListing = new Extract(
                    1,
                    new Schedule(0, List.of(), Optional.empty()),
                    Optional.of(new Own(new AccountInfo(balance, List.of()), List.of())),
                    List.of(),
                    MerkleTree.of(List.of(Digest.ZERO)).path(0),
                    new Certificate(List.of()));

            assertThat(new Extracts(trader).hearPushed(beforeTheListing)).isFalse();
            assertThat(trader.catalogue.admitted().admissions()).isEqualTo(admitted.admissions());
        }
    }
}
