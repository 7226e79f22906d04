import gavel.core.host.Host;
import gavel.core.message.Message;
import gavel.node.*;
import gavel.wire.Wire;
import java.io.*;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.List;

/** The real node, with every message that it sends written to a file beside its config. Of the handicaps it knows only cut_off_from. */
public class Tap {
    static volatile List<String> deaf = List.of();

    public static void main(String[] args) throws Exception {
        Jvm.loadVectorApi();
        var config = NodeConfig.read(Path.of(args[2]));
        var out = new FileOutputStream(Path.of(args[2]).resolveSibling("traffic").toFile(), true);
        Node node = Node.start(config, real -> (Host) Proxy.newProxyInstance(Host.class.getClassLoader(), new Class<?>[] {Host.class}, (_, method, given) -> {
            for (Object one : given == null ? new Object[0] : given) {
                if (one instanceof Message message) {
                    out.write(Wire.encode(Message.class, message));
                }
            }
            return method.invoke(real, given);
        }), (from, _) -> !deaf.contains(String.valueOf(from.validator())));
        node.serveMetrics(config);
        new BufferedReader(new InputStreamReader(System.in)).lines()
                .forEach(line -> deaf = List.of(line.replaceAll(".*\"cut_off_from\":\\[([^]]*)].*", "$1").split(",")));
        Runtime.getRuntime().halt(0);
    }
}
