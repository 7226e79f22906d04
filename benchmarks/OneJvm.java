import gavel.core.host.Host;
import gavel.core.host.Peer;
import gavel.core.message.LaneMessage;
import gavel.core.message.Message;
import gavel.node.Jvm;
import gavel.node.Node;
import gavel.node.NodeConfig;
import gavel.rehearsal.lies.ForwardingHost;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/** Runs all of a rehearsal's validators in one JVM, which compiles their code only once. benchmarks/overfull-day.py starts it. */
public class OneJvm {
    /** A machine with no core to spare, whose ticks take as long to arrive as between separate ones. */
    static final class FullMachine extends ForwardingHost {
        FullMachine(Host real) {
            super(real);
        }

        @Override
        public long wallNs() {
            return host.wallNs();
        }

        @Override
        public void send(List<Peer> to, Message message) {
            if (message instanceof LaneMessage.Tick) {
                host.after(Duration.ofMillis(13), () -> host.send(to, message));
            } else {
                host.send(to, message);
            }
        }

        @Override
        public int spareWorkers() {
            return 0;
        }
    }

    public static void main(String[] arguments) throws Exception {
        Jvm.loadVectorApi();
        for (int validator = 1; Files.exists(Path.of(arguments[0], "validator-" + validator)); validator++) {
            NodeConfig config = NodeConfig.read(Path.of(arguments[0], "validator-" + validator, "shard-0/config.json"));
            Node.genesis(config);
            Node.start(config, FullMachine::new, (_, _) -> true);
        }
        Thread.currentThread().join();
    }
}
