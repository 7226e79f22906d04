package gavel.cli.desk;

import gavel.cli.Action;
import gavel.cli.Exit;
import gavel.cli.TableOptions;
import gavel.cli.Words;
import gavel.cli.trade.TraderAction;
import gavel.protocol.Names;
import gavel.sheet.Report;
import gavel.sheet.Texts;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "firm",
        description = "Say who may work at the account's desk, and see what each has done.",
        footerHeading = "%nExample:%n",
        footer = "  gavel firm add anna --right trade --border 'DE>FR' --account hydro",
        subcommands = {FirmCommand.Add.class, FirmCommand.Remove.class, FirmCommand.Listed.class, FirmCommand.Log.class
        })
public final class FirmCommand {
    abstract static class InFolder extends Action {
        @Mixin
        private TraderAction.FolderOption option;

        final Path folder() {
            return option.open().path();
        }
    }

    @Command(
            name = "add",
            description = "Add a user, or give one other rights. A running desk follows at once.",
            footer = "  gavel firm add anna --right trade --border 'DE>FR' --account hydro")
    static final class Add extends InFolder {
        @Parameters(paramLabel = "NAME", description = "As the log will name the user.")
        private String name;

        @Option(names = "--right", required = true, paramLabel = "RIGHT", description = "read or trade.")
        private User.Right right;

        @Option(names = "--border", paramLabel = "NAME", description = "Trade only on this border. It may be repeated.")
        private List<String> borders = List.of();

        @Override
        protected Exit run() {
            if (right == User.Right.READ && !borders.isEmpty()) {
                throw new IllegalArgumentException("every user reads all borders, so --border needs --right trade");
            }
            User user = new User(
                    name,
                    right,
                    borders.stream()
                            .map(it -> Names.checkText("border", Texts.visible(it)))
                            .distinct()
                            .toList());
            new Users(folder()).put(user);
            new DeskLog(folder()).note(User.OWNER, "add", name + " " + user.rights());
            print(user, out -> out.println(name + " " + user.rights() + "."));
            note("'gavel desk' prints each user's address when it starts, and lists them on its owner's page.");
            return Exit.OK;
        }
    }

    @Command(
            name = "remove",
            description = "End a user's access at once. The user's bids stand.",
            footer = "  gavel firm remove anna --account hydro")
    static final class Remove extends InFolder {
        @Parameters(paramLabel = "NAME", description = "As 'gavel firm users' lists it.")
        private String name;

        @Override
        protected Exit run() throws IOException {
            new Users(folder()).remove(name);
            new DeskLog(folder()).note(User.OWNER, "remove", name);
            print(Map.of("removed", name), out -> out.println(name + " is removed."));
            return Exit.OK;
        }
    }

    @Command(
            name = "users",
            description = "List the users and their rights.",
            footer = "  gavel firm users --account hydro")
    static final class Listed extends InFolder {
        @Mixin
        private TableOptions table;

        @Override
        protected Exit run() {
            Users all = new Users(folder());
            List<User> users = all.all().stream().map(Users.Granted::user).toList();
            Report<User> report = new Report<User>()
                    .column("user", User::name)
                    .column("right", user -> user.right().name().toLowerCase(Locale.ROOT))
                    .column("borders", user -> String.join(", ", user.borders()));
            table.print(this, users, report, users, Words.count(users.size(), "user") + " beside the owner.");
            all.names().stream()
                    .filter(name -> all.find(name).isEmpty())
                    .forEach(name ->
                            note("The file of " + name + " is damaged, and gives no right. Add that user again."));
            return Exit.OK;
        }
    }

    @Command(
            name = "log",
            description = "Show who did what at the desk, oldest first, or all the rows of one instruction.",
            footer = "  gavel firm log --user anna --account hydro")
    static final class Log extends InFolder {
        @Parameters(arity = "0..1", paramLabel = "ID", description = "An instruction, as the log names it.")
        private Optional<String> id = Optional.empty();

        @Option(names = "--user", paramLabel = "NAME", description = "Only this user's entries.")
        private Optional<String> user = Optional.empty();

        @Mixin
        private TableOptions table;

        @Override
        protected Exit run() throws IOException {
            DeskLog log = new DeskLog(folder());
            if (id.isPresent()) {
                printRows(log.rows(id.get()));
            } else {
                printEntries(log.read(Long.MAX_VALUE));
            }
            return Exit.OK;
        }

        private void printEntries(DeskLog.Read read) {
            List<DeskLog.Entry> entries = read.entries().stream()
                    .filter(entry -> user.stream().allMatch(entry.user()::equalsIgnoreCase))
                    .toList();
            Report<DeskLog.Entry> report = new Report<DeskLog.Entry>()
                    .column("time", entry -> Words.time(entry.timeNs()))
                    .column("id", DeskLog.Entry::id)
                    .column("user", DeskLog.Entry::user)
                    .column("auction", entry -> entry.auction().map(table::slot))
                    .column("action", DeskLog.Entry::action)
                    .column("what", DeskLog.Entry::what)
                    .column("result", entry -> entry.result().orElse("no answer"));
            table.print(
                    this,
                    entries,
                    report,
                    entries,
                    entries.isEmpty() ? "The log has nothing. It begins with the first user." : "");
            if (read.damaged() > 0) {
                note("It leaves out " + Words.count(read.damaged(), "damaged line") + ".");
            }
        }

        private void printRows(List<Form.Row> rows) {
            Report<Form.Row> report = new Report<Form.Row>()
                    .column("lot", row -> DeskLog.shown(row.lot()))
                    .column("line", row -> row.line().map(DeskLog::shown))
                    .column("amount", row -> row.amount().map(DeskLog::shown))
                    .column("quantity", row -> row.quantity().map(DeskLog::shown))
                    .column("deposit", row -> row.deposit().map(DeskLog::shown))
                    .column("reference", row -> row.reference().map(DeskLog::shown));
            table.print(this, rows, report, rows, Words.count(rows.size(), "row") + ".");
        }
    }
}
