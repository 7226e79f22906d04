package gavel.node.watch;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.node.LocalRoster;
import gavel.node.Node;
import gavel.node.keys.Certificates;
import gavel.node.keys.KeyFolder;
import gavel.node.net.TlsIdentity;
import gavel.protocol.Cluster;
import gavel.protocol.Roster;
import gavel.protocol.file.ClusterFile;
import gavel.protocol.file.PinnedTrust;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class MovedValidatorTest {
    @TempDir
    Path folder;

    @Test
    void itsCertificateNamesItsNewAddress() throws Exception {
        LocalRoster roster = LocalRoster.create(folder, 2, 2, 1);
        Cluster cluster = moved(roster.holdCeremony(), "::1");
        ClusterFile.write(roster.config(1).cluster(), cluster);
        Roster.Member member = cluster.roster().member(1);
        try (Node _ = Node.start(roster.config(1))) {
            SSLContext tls = SSLContext.getInstance("TLSv1.3");
            tls.init(null, new TrustManager[] {PinnedTrust.of(member)}, null);
            // This client checks the certificate's names, as a browser does.
            var connection = (HttpsURLConnection)
                    URI.create(member.endpoints().getFirst().apiUrl() + "/health")
                            .toURL()
                            .openConnection();
            connection.setSSLSocketFactory(tls.getSocketFactory());
            assertThat(connection.getResponseCode()).isEqualTo(200);
        }
    }

    @Test
    void theCertificateIsTheSameAtEveryStartAndKeepsItsKey() throws Exception {
        KeyFolder keys = KeyFolder.create(folder, List.of("old.example"));
        Roster.Member stayed = keys.member("a", List.of(new Roster.Endpoint("old.example", 1, 2)));
        Roster.Member moved = keys.member("a", List.of(new Roster.Endpoint("new.example", 1, 2)));
        TlsIdentity issued = Certificates.naming(moved.endpoints(), keys.tls());

        assertThat(Certificates.naming(stayed.endpoints(), keys.tls()).x509())
                .isEqualTo(keys.tls().x509());
        assertThat(Certificates.naming(moved.endpoints(), keys.tls()).x509()).isEqualTo(issued.x509());
        assertThat(issued.pin()).isEqualTo(moved.tlsPin());
        issued.x509().verify(keys.tls().x509().getPublicKey());
    }

    /** In a JVM of its own, which looks names up in a file. */
    @Test
    void theDoctorFindsItByANameWithAnUnderscoreAndADeadFirstAddress() throws Exception {
        LocalRoster roster = LocalRoster.create(folder, 2, 2, 1);
        Path movedFile = folder.resolve("moved.json");
        ClusterFile.write(movedFile, moved(roster.holdCeremony(), "gavel_1.example"));
        Path hosts =
                Files.writeString(folder.resolve("hosts"), "127.0.0.2 gavel_1.example\n127.0.0.1 gavel_1.example\n");
        try (Node _ = Node.start(roster.config(1))) {
            Process asker = new ProcessBuilder(
                            ProcessHandle.current().info().command().orElseThrow(),
                            "-Djdk.net.hosts.file=" + hosts,
                            "-cp",
                            System.getProperty("java.class.path"),
                            Asker.class.getName(),
                            movedFile.toString())
                    .redirectErrorStream(true)
                    .start();
            assertThat(asker.inputReader().readAllAsString()).contains("Answered[validator=1");
        }
    }

    static final class Asker {
        private Asker() {}

        public static void main(String[] args) {
            System.out.println(Probe.ask(ClusterFile.read(Path.of(args[0])), 1, 0));
        }
    }

    private static Cluster moved(Cluster cluster, String host) {
        Roster old = cluster.roster();
        Roster.Member first = old.member(1);
        Roster.Endpoint was = first.endpoints().getFirst();
        List<Roster.Member> members = new ArrayList<>(old.members());
        members.set(
                0,
                new Roster.Member(
                        first.name(),
                        first.identity(),
                        first.tlsPin(),
                        List.of(new Roster.Endpoint(host, was.peerPort(), was.apiPort()))));
        return new Cluster(
                new Roster(old.name(), old.epoch(), old.threshold(), old.shards(), old.exchange(), members),
                cluster.key());
    }
}
