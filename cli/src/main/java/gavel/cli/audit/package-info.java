/** The auditor's commands. */
package gavel.cli.audit;
