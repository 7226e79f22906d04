/** The commands of a validator's administrator. */
package gavel.cli.validator;
