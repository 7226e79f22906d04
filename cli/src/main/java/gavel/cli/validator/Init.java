package gavel.cli.validator;

import gavel.cli.Action;
import gavel.cli.Exit;
import gavel.node.NodeConfig;
import gavel.node.keys.KeyFolder;
import gavel.protocol.Names;
import gavel.protocol.Roster;
import gavel.protocol.file.ClusterFile;
import gavel.protocol.file.Drafts;
import gavel.protocol.file.Presence;
import gavel.wire.Digest;
import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "init",
        description = {
            "Make an identity, a config file for each shard, and the public member file that goes into the roster.",
            "A key folder that already has an identity keeps it."
        },
        footer = "  gavel validator init /etc/gavel --name nordnet --endpoint gavel.nordnet.example:7400:7443 \\%n"
                + "      --data /var/lib/gavel")
final class Init extends Action {

    record Made(Path member, Digest fingerprint, Path keys, List<Path> configs) {}

    @Parameters(paramLabel = "FOLDER", description = "Where the config files and the member file go.")
    private Path folder;

    @Option(names = "--name", required = true, description = "The organisation's name on the roster.")
    private String name;

    @Option(
            names = "--endpoint",
            required = true,
            paramLabel = "HOST:PEER_PORT:API_PORT",
            description = "Where others reach the process. Give one for each shard, in order.")
    private List<String> endpoints;

    @Option(names = "--keys", paramLabel = "FOLDER", description = "The key folder. Default: keys, in FOLDER.")
    private Path keys;

    @Option(names = "--data", paramLabel = "FOLDER", description = "The data folder. Default: data, in FOLDER.")
    private Path data;

    @Override
    protected Exit run() throws IOException {
        Names.check("validator", name);
        List<Roster.Endpoint> parsed =
                endpoints.stream().map(Roster.Endpoint::parse).toList();
        Path keysPath = keys == null ? Path.of("keys") : keys.toAbsolutePath();
        Path dataPath = data == null ? Path.of("data") : data.toAbsolutePath();
        Path memberFile = folder.resolve(name + ".member.json");
        if (Presence.exists(configFile(0))) {
            throw new FileAlreadyExistsException(configFile(0).toString());
        }

        Path keyFolder = folder.resolve(keysPath);
        NodeConfig.requireApart(keyFolder, folder.resolve(dataPath));
        Drafts.removeAbandoned(keyFolder);
        KeyFolder identity = KeyFolder.exists(keyFolder)
                ? KeyFolder.open(keyFolder)
                : KeyFolder.create(
                        keyFolder, parsed.stream().map(Roster.Endpoint::host).toList());
        Roster.Member member = identity.member(name, parsed);
        ClusterFile.MEMBER.write(memberFile, member);
        List<Path> configs = new ArrayList<>();
        // Shard 0's file goes last, because it is what refuses a repeat.
        for (int shard = parsed.size() - 1; shard >= 0; shard--) {
            configs.addFirst(configFile(shard));
            NodeConfig.FORMAT.write(
                    configFile(shard),
                    new NodeConfig(Path.of("cluster.json"), keysPath, dataPath.resolve("shard-" + shard), shard));
        }
        print(new Made(memberFile, member.fingerprint(), keyFolder, configs), out -> {
            out.println("Secret keys:  " + keyFolder);
            configs.forEach(config -> out.println("Config:       " + config));
            out.println("Member file:  " + memberFile + " (public; send it to whoever assembles the roster)");
            out.println("Fingerprint:  " + member.fingerprint());
        });
        return Exit.OK;
    }

    private Path configFile(int shard) {
        return folder.resolve("validator-" + shard + ".json");
    }
}
