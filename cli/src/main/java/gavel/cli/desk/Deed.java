package gavel.cli.desk;

import java.util.List;

/**
 * What an instruction asks, as rights are judged and the log has it.
 *
 * @param action the command that would do the same
 * @param borders those of a book that covers only some
 */
record Deed(String action, boolean reachesAllLots, List<String> borders, List<Form.Row> rows) {}
